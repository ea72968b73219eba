// Package presencepb holds the messages by which gateways announce open documents.
package presencepb

//go:generate protoc --go_out=. --go_opt=paths=source_relative presence.proto
