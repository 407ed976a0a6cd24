// Package security creates and loads credentials: the certificates with which
// servers authenticate each other, and the tokens of clients. Package access
// decides what a credential permits.
package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// The files of a TLS directory. The names are those of a Kubernetes TLS secret.
const (
	AuthorityFileName   = "ca.crt"
	CertificateFileName = "tls.crt"
	KeyFileName         = "tls.key"

	// AuthorityKeyFileName is only in the authority's directory.
	AuthorityKeyFileName = "ca.key"
)

const (
	authorityValidity = 20 * 365 * 24 * time.Hour
	// clockSkewAllowance makes a new certificate valid on a host whose clock is behind.
	clockSkewAllowance = 24 * time.Hour
)

var (
	dnsNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
	loopbackHosts  = []string{"localhost", "127.0.0.1", "::1"}
)

// Authority issues the certificates of one cluster.
type Authority struct {
	directory string
	pair      tls.Certificate
}

// OpenAuthority loads the authority in directory, or creates one if there is none.
func OpenAuthority(directory string) (*Authority, error) {
	certificatePath, keyPath := filepath.Join(directory, AuthorityFileName), filepath.Join(directory, AuthorityKeyFileName)
	if isAbsent(certificatePath) && isAbsent(keyPath) {
		template := newTemplate("PhasorDB cluster authority "+rand.Text()[:8], authorityValidity)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writePair(template, nil, certificatePath, keyPath); err != nil {
			return nil, fmt.Errorf("create certificate authority in %s: %w", directory, err)
		}
	}
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority in %s: %w", directory, err)
	}
	return &Authority{directory: directory, pair: pair}, nil
}

// Issue creates or replaces the TLS directory of one machine, and returns its
// path. hosts are the machine's DNS names and IP addresses; the first one names
// the directory. The certificate is also valid for loopback.
func (a *Authority) Issue(hosts []string, validity time.Duration) (directory string, err error) {
	if len(hosts) == 0 || validity <= 0 {
		return "", fmt.Errorf("issue certificate: hosts=%q and validity=%v, expected a host and a positive validity", hosts, validity)
	}
	template := newTemplate(hosts[0], validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts, loopbackHosts)))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if dnsNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return "", fmt.Errorf("issue certificate: host=%q, expected a DNS name or an IP address, without a port", host)
		}
	}
	directory = filepath.Join(a.directory, hosts[0])
	err = writePair(template, &a.pair, filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName))
	if err == nil {
		err = writePEM(filepath.Join(directory, AuthorityFileName), "CERTIFICATE", a.pair.Leaf.Raw, 0o644)
	}
	if err != nil {
		return "", fmt.Errorf("issue certificate in %s: %w", directory, err)
	}
	return directory, nil
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func newTemplate(name string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-clockSkewAllowance), NotAfter: time.Now().Add(validity)}
}

// writePair writes a new key and then its certificate, which is self-signed if issuer is nil.
func writePair(template *x509.Certificate, issuer *tls.Certificate, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate, 0o644)
}

func writePEM(path, blockType string, content []byte, mode fs.FileMode) error {
	return replaceFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), mode)
}

// replaceFile writes path atomically, and creates its directory if necessary.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return writeFileAtomically(path, content, mode)
}
