// Package relaypb defines the messages of the relay protocol.
package relaypb

//go:generate protoc -I. -I../../feed/feedpb -I../../../storage/record --go_out=. --go_opt=paths=source_relative relay.proto
