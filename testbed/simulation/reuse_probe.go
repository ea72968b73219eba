package simulation

import (
	"errors"
	"fmt"
	"time"
)

// runReuseProbe runs probeSaveAs in half of the seeds with sequencers and collectors.
func (s *simulation) runReuseProbe() error {
	writer := s.gateways[1].newClient(readerNumber + 4)
	if s.options.Seed%2 != 0 || len(s.sequencers) == 0 || len(s.collectors) == 0 || writer.hasSmallCache || writer.pair != nil {
		return nil
	}
	if err := probeSaveAs(writer); err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	return s.waitForConvergence()
}

// probeSaveAs saves an edit under a new name before, during or after the collection of its deleted original.
// checkPacks decides whether it names a pack that is gone.
func probeSaveAs(writer *client) error {
	const originalName, copyName = "save-as/original.dwg", "save-as/copy.dwg"
	s := writer.simulation
	original, edited := writer.newContent(nil), writer.newContent(nil)
	original.data, edited.data = s.drawBytes(original.number, 6), s.drawBytes(edited.number, 6)
	copy(edited.data[:5*sizeModulus], original.data)
	err := writer.write(func(s *session) error {
		return errors.Join(s.makeDirectory("save-as"), save{s, originalName, original, true}.writeInPlace())
	})
	if err = errors.Join(err, s.waitForConvergence()); err != nil {
		return err
	}
	if _, err := writer.load(originalName); err != nil {
		return err
	}
	if err := errors.Join(writer.write(func(s *session) error { return s.remove(originalName) }), s.waitForConvergence()); err != nil {
		return err
	}
	s.scheduler.Sleep(minPackAge + s.collectors[0].retention)
	if s.waitUntil(finalCollectionTimeout, s.areCollectorsIdle) {
		s.collectors[0].start()
	}
	s.waitUntil(s.drawDuration(0, 12*time.Second), s.areCollectorsIdle)
	return writer.write(func(s *session) error { return save{s, copyName, edited, true}.writeInPlace() })
}
