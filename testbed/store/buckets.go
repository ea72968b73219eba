package store

import (
	"encoding/xml"
	"io"
	"net/http"

	"github.com/cockroachdb/pebble/v2"

	"sitefs/testbed/store/catalog"
)

type versioningConfiguration struct {
	XMLName xml.Name `xml:"VersioningConfiguration"`
	Status  string   `xml:",omitempty"`
}

func (s *server) createBucket(_ http.ResponseWriter, request *s3Request) error {
	return s.changeBucket(request, catalog.CreateBucket, "")
}

func (s *server) headBucket(_ http.ResponseWriter, request *s3Request) error {
	return s.readBucket(request, func(pebble.Reader, catalog.Bucket) error { return nil })
}

func (s *server) handleVersioning(writer http.ResponseWriter, request *s3Request) error {
	if request.Method == http.MethodGet {
		return s.readBucket(request, func(_ pebble.Reader, bucket catalog.Bucket) error {
			writeXML(writer, http.StatusOK, versioningConfiguration{Status: bucket.Versioning})
			return nil
		})
	}
	var configuration versioningConfiguration
	if _, err := readXML(request, &configuration); err != nil {
		return err
	}
	if configuration.Status != catalog.VersioningEnabled && configuration.Status != catalog.VersioningSuspended {
		return errMalformedXML
	}
	return s.changeBucket(request, catalog.SetVersioning, configuration.Status)
}

func (s *server) handleLifecycle(writer http.ResponseWriter, request *s3Request) error {
	switch request.Method {
	case http.MethodDelete:
		return s.changeBucket(request, catalog.SetLifecycle, "")
	case http.MethodPut:
		document, err := readXML(request, &struct {
			XMLName xml.Name `xml:"LifecycleConfiguration"`
		}{})
		if err != nil {
			return err
		}
		return s.changeBucket(request, catalog.SetLifecycle, string(document))
	}
	return s.readBucket(request, func(_ pebble.Reader, bucket catalog.Bucket) error {
		if bucket.Lifecycle == "" {
			return errNoLifecycle
		}
		writer.Header().Set("Content-Type", "application/xml")
		_, _ = io.WriteString(writer, bucket.Lifecycle) // Fails only if the client has disconnected.
		return nil
	})
}

func (s *server) changeBucket(request *s3Request, action catalog.Action, setting string) error {
	_, err := s.executeCommand(request.Context(), &catalog.Command{Action: action, Bucket: request.bucket, Setting: setting})
	return err
}

func readXML(request *s3Request, target any) ([]byte, error) {
	body, err := newVerifiedBody(request.Request, maxInlineBytes)
	if err != nil {
		return nil, err
	}
	document, err := body.readAll()
	if err == nil && xml.Unmarshal(document, target) != nil {
		err = errMalformedXML
	}
	return document, err
}
