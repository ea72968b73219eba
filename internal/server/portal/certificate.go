package portal

import (
	"crypto/tls"
	"os"
	"sync"
	"time"
)

// certificateFile is a certificate that is read again when its file changes, so that a renewal needs no restart.
type certificateFile struct {
	certificatePath, keyPath string

	mu          sync.Mutex
	certificate *tls.Certificate
	// modificationTime is that of the file that certificate came from.
	modificationTime time.Time
}

// loadCertificate keeps the last valid certificate while the files are absent or do not match.
func (f *certificateFile) loadCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	info, err := os.Stat(f.certificatePath)
	if err == nil && (f.certificate == nil || !info.ModTime().Equal(f.modificationTime)) {
		var certificate tls.Certificate
		if certificate, err = tls.LoadX509KeyPair(f.certificatePath, f.keyPath); err == nil {
			f.certificate, f.modificationTime = &certificate, info.ModTime()
		}
	}
	if f.certificate == nil {
		return nil, err
	}
	return f.certificate, nil
}
