package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
)

// Identity is the content of a TLS directory: the authorities to trust, and a
// certificate that is reloaded when its files change. A nil Identity means no TLS.
type Identity struct {
	// Directory is the TLS directory.
	Directory   string
	authorities *x509.CertPool
	certificate *reloader[tls.Certificate]
	// acceptsAnyIssuer reports that the peers' authorities are unknown. An external etcd can trust client issuers that authorities lacks.
	acceptsAnyIssuer bool
	// isIssuerTrusted reports that the first certificate passed verifyUsage.
	isIssuerTrusted bool
	// serverHost is the argument of BindHost, or nil.
	serverHost atomic.Pointer[string]
}

// LoadIdentity reads a TLS directory. It returns nil if directory is empty.
func LoadIdentity(directory string) (*Identity, error) { return loadIdentity(directory, false) }

// LoadEtcdIdentity is LoadIdentity for a client of etcd. It reads clusterDirectory if etcdDirectory is empty.
func LoadEtcdIdentity(etcdDirectory, clusterDirectory string) (*Identity, error) {
	directory := cmp.Or(etcdDirectory, clusterDirectory)
	return loadIdentity(directory, directory != clusterDirectory)
}

func loadIdentity(directory string, acceptsAnyIssuer bool) (*Identity, error) {
	if directory == "" {
		return nil, nil
	}
	authorities, err := loadAuthorities(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	identity := &Identity{Directory: directory, authorities: authorities, acceptsAnyIssuer: acceptsAnyIssuer}
	if identity.certificate, err = newReloader(identity.loadCertificate); err != nil {
		return nil, err
	}
	identity.isIssuerTrusted = identity.verifyUsage(identity.certificate.current.Load(), "", x509.ExtKeyUsageClientAuth) == nil
	return identity, nil
}

// loadCertificate refuses a replacement that peers would reject. Like this process, they trust
// the authorities that they loaded at their start, whatever the directory contains now.
func (i *Identity) loadCertificate() (*tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(i.Directory, CertificateFileName), filepath.Join(i.Directory, KeyFileName))
	if err == nil && i.isIssuerTrusted {
		err = i.verifyUsage(&pair, "", x509.ExtKeyUsageClientAuth)
	}
	if err != nil {
		return nil, fmt.Errorf("load the certificate in TLS directory %s: %w", i.Directory, err)
	}
	if host := i.serverHost.Load(); host != nil {
		err = i.verifyServer(&pair, *host)
	}
	return &pair, err
}

func loadAuthorities(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("load certificate authority: %s contains no PEM certificate", path)
	}
	return authorities, nil
}

// Verify returns an error unless other servers would accept the certificate, as
// that of a client and as that of a server at host.
func (i *Identity) Verify(host string) error { return i.verifyServer(i.certificate.get(), host) }

// BindHost is Verify, and also applies that check to every replacement of the certificate.
func (i *Identity) BindHost(host string) error {
	i.serverHost.Store(&host)
	return i.Verify(host)
}

func (i *Identity) verifyServer(pair *tls.Certificate, host string) error {
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if err := i.verifyUsage(pair, host, usage); err != nil {
			return fmt.Errorf("verify the certificate in %s for host %s: %w", i.Directory, host, err)
		}
	}
	return nil
}

// verifyUsage accepts any host name if host is empty.
func (i *Identity) verifyUsage(pair *tls.Certificate, host string, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{DNSName: host, Roots: i.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	if i.acceptsAnyIssuer {
		options.Roots = x509.NewCertPool()
		options.Roots.AddCert(pair.Leaf)
	}
	for _, encoded := range pair.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	_, err := pair.Leaf.Verify(options)
	return err
}

// Leaf returns the current certificate.
func (i *Identity) Leaf() *x509.Certificate { return i.certificate.get().Leaf }

// EncodeKeyPair returns the current certificate, its chain and its private key as PEM.
func (i *Identity) EncodeKeyPair() ([]byte, error) {
	pair := i.certificate.get()
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("encode the key in TLS directory %s: %w", i.Directory, err)
	}
	var content []byte
	for _, certificate := range pair.Certificate {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), nil
}

// NewServerConfig returns the configuration of a listener that verifies a
// client's certificate if it presents one.
func (i *Identity) NewServerConfig() *tls.Config {
	config := newConfig(nil)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.certificate.get(), nil }
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, i.authorities
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// NewMutualConfig returns the configuration of a client that presents the
// certificate, or nil if i is nil.
func (i *Identity) NewMutualConfig() *tls.Config {
	config := i.NewAnonymousConfig()
	if config != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.certificate.get(), nil }
	}
	return config
}

// NewAnonymousConfig returns the configuration of a client that verifies the
// server and presents no certificate, or nil if i is nil.
func (i *Identity) NewAnonymousConfig() *tls.Config {
	if i == nil {
		return nil
	}
	return newConfig(i.authorities)
}

func newConfig(authorities *x509.CertPool) *tls.Config {
	// A receiver needs a whole frame, so small records would only add system calls.
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}
}
