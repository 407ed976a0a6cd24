package access

import (
	"errors"
	"fmt"
	"net"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/signin"
)

// Policy says how a server protects its listeners. The zero Policy accepts any
// local program, and permits only loopback listeners.
type Policy struct {
	// Identity and Tokens are both nil or both set.
	Identity *security.Identity
	Tokens   *security.TokenStore
	// Cluster has further tokens, and the revocations. It is nil in a process that is not part of a cluster.
	Cluster Mirror
	// Provider is nil unless the server is a node that accepts the users of an OpenID Connect provider.
	Provider *signin.Provider
	// Insecure permits any listener without them.
	Insecure bool
	// AllowedHosts has the further names, separated by commas, that a Host header may have without TLS.
	AllowedHosts string
}

// LoadPolicy reads the files that the server flags name.
func LoadPolicy(tlsDirectory, tokensFile string, insecure bool) (policy Policy, err error) {
	if tlsDirectory == "" && tokensFile == "" {
		return Policy{Insecure: insecure}, nil
	}
	if tlsDirectory == "" || tokensFile == "" {
		return policy, errors.New("--tls-dir and --tokens-file must be used together: 'phasordb certs' and 'phasordb token create' create them")
	}
	if policy.Identity, err = security.LoadIdentity(tlsDirectory); err == nil {
		policy.Tokens, err = security.OpenTokenStore(tokensFile)
	}
	return policy, err
}

// CheckListenAddress returns an error if the policy does not permit a listener
// on address, which is the value of flag.
func (p Policy) CheckListenAddress(flag, address string) error {
	if p.Identity != nil || p.Insecure {
		return nil
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("resolve %s %s: %w", flag, address, err)
	}
	if !resolved.IP.IsLoopback() {
		return fmt.Errorf("%s %s is not a loopback address: pass --tls-dir and --tokens-file, "+
			"or --insecure to let anyone who reaches it read, change and delete all data", flag, address)
	}
	return nil
}

// CheckAdvertisedAddress returns an error if other servers would reject this
// one's certificate when they connect to address. Such a replacement is refused from then on.
func (p Policy) CheckAdvertisedAddress(address string) error {
	if p.Identity == nil {
		return nil
	}
	return p.Identity.BindHost(getHost(address))
}

// WrapListener adds TLS to listener if the policy has it. The handler of that listener must be a Guard.
func (p Policy) WrapListener(listener net.Listener) net.Listener {
	if p.Identity == nil {
		return listener
	}
	return transport.NewGuardedListener(listener, p.Identity.NewServerConfig())
}
