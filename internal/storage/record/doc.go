// Package record defines the messages that sitefs persists, and their framing.
package record

//go:generate sh -c "protoc --go_out=. --go_opt=paths=source_relative *.proto"
