package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"sitefs/internal/platform"
)

// ErrUnsupportedStore means that the store ignores conditions or does not keep versions.
var ErrUnsupportedStore = errors.New("the bucket cannot hold a sitefs volume")

// VerifyConditions proves that store enforces If-None-Match and If-Match and keeps old versions, and
// returns an error that wraps ErrUnsupportedStore if it does not. It writes two small versions of a
// random key under "probes/", so any number of callers may run at once, and deletes them if it has
// the permission. Transient failures are retried until ctx ends.
//
// If-Match on a missing key is not checked: old MinIO releases accept it, and sitefs tolerates that.
func VerifyConditions(ctx context.Context, runtime platform.Runtime, store Store) error {
	return Retry(ctx, runtime, func(ctx context.Context) error {
		// Each attempt has its own key, so an earlier attempt that commits late cannot affect it.
		probe := conditionProbe{runtime: runtime, store: store, key: fmt.Sprintf("probes/%016x", runtime.Uint64())}
		defer probe.deleteVersions(ctx)
		return probe.run(ctx)
	})
}

// conditionProbe makes independent requests at once, because a gateway's uploads wait for it.
type conditionProbe struct {
	runtime platform.Runtime
	store   Store
	key     string

	mu       sync.Mutex
	versions []Version // Of the accepted puts, in order.
}

func (p *conditionProbe) run(ctx context.Context) error {
	if err := p.checkPut(ctx, Condition{IfAbsent: true}, true, firstPutDescription); err != nil {
		return err
	}
	first := p.versions[0]
	if first.VersionID == "null" {
		return fmt.Errorf("%w: versioning is not enabled", ErrUnsupportedStore)
	}
	if err := p.checkPut(ctx, ExpectETag(first.ETag), true, "If-Match with the current ETag"); err != nil {
		return err
	}
	checks := platform.NewGroup(p.runtime)
	checks.Go(func() error {
		return p.checkPut(ctx, Condition{IfAbsent: true}, false, "If-None-Match on an existing key")
	})
	checks.Go(func() error { return p.checkPut(ctx, ExpectETag(first.ETag), false, "If-Match with a superseded ETag") })
	object, err := p.store.Get(ctx, p.key, GetOptions{VersionID: first.VersionID})
	if errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(object.Body, p.getBody(firstPutDescription)) {
		err = fmt.Errorf("%w: version %q of %q was not kept after an overwrite", ErrUnsupportedStore, first.VersionID, p.key)
	}
	return cmp.Or(checks.Wait(), err)
}

const firstPutDescription = "If-None-Match on a new key"

func (p *conditionProbe) getBody(description string) []byte {
	return fmt.Appendf(nil, "%s: %s", p.key, description)
}

func (p *conditionProbe) checkPut(ctx context.Context, condition Condition, expectSuccess bool, description string) error {
	version, err := p.store.Put(ctx, p.key, p.getBody(description), condition)
	if err == nil || errors.Is(err, ErrUnversioned) {
		version.VersionID = cmp.Or(version.VersionID, "null")
		p.mu.Lock()
		p.versions = append(p.versions, version)
		p.mu.Unlock()
	}
	switch {
	case errors.Is(err, ErrUnversioned):
		return fmt.Errorf("%w: %w", ErrUnsupportedStore, err)
	case err == nil && !expectSuccess:
		return fmt.Errorf("%w: it accepted a put with %s", ErrUnsupportedStore, description)
	case errors.Is(err, ErrPreconditionFailed) && expectSuccess:
		return fmt.Errorf("%w: it refused a put with %s", ErrUnsupportedStore, description)
	case errors.Is(err, ErrPreconditionFailed):
		return nil
	}
	return err
}

func (p *conditionProbe) deleteVersions(ctx context.Context) {
	deletions := platform.NewGroup(p.runtime)
	for _, version := range p.versions {
		deletions.Go(func() error { return p.store.Delete(ctx, p.key, version.VersionID) })
	}
	_ = deletions.Wait() // A gateway's credentials need not allow deletes.
}
