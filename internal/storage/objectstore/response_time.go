package objectstore

import (
	"errors"
	"time"
)

// ResponseError is an error response of the store.
type ResponseError struct {
	Err error
	// ResponseTime is the store's clock in the response.
	ResponseTime time.Time
}

func (e *ResponseError) Error() string { return e.Err.Error() }

func (e *ResponseError) Unwrap() error { return e.Err }

// GetResponseTime returns the store's clock at the request that returned stored and err, or zero if it is unknown.
// It is known for a successful Put or Get, and for a Get of an absent key.
func GetResponseTime(stored Version, err error) time.Time {
	if response, isResponse := errors.AsType[*ResponseError](err); isResponse {
		return response.ResponseTime
	}
	return stored.ResponseTime
}
