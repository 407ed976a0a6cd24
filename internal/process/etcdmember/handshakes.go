package etcdmember

import (
	"crypto/tls"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// limitedCredentials bounds the connections that have not presented a certificate. etcd
// lets them use nearly all descriptors of the process, and exits when it finds none.
type limitedCredentials struct {
	credentials.TransportCredentials
	trackHandshake func(net.Conn) (finish func())
}

// newCredentialsOption replaces the credentials of etcd's client listener.
func newCredentialsOption(identity *security.Identity) grpc.ServerOption {
	config := identity.NewServerConfig()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	return grpc.Creds(limitedCredentials{credentials.NewTLS(config), transport.NewHandshakeTracker()})
}

func (c limitedCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	finish := c.trackHandshake(conn)
	defer finish()
	return c.TransportCredentials.ServerHandshake(conn)
}
