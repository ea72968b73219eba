// Package deltapb defines the encoding of a pack's delta.
package deltapb

//go:generate protoc -I. -I../../../record --go_out=. --go_opt=paths=source_relative pack.proto
