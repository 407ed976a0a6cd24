package etcdmember

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/process/access"
)

// peerScheme is https even without certificates, when each member signs its
// own. etcd stores the peer URLs, so a cluster could not otherwise turn TLS on
// later. A browser rejects such a certificate, so a web page cannot use DNS
// rebinding to send Raft messages.
const peerScheme = "https"

// secureEtcd applies policy to the listeners in settings. They are valid until ctx ends.
func secureEtcd(ctx context.Context, settings *embed.Config, policy access.Policy) error {
	if err := errors.Join(policy.CheckListenAddress("--etcd-listen", settings.ListenClientUrls[0].Host),
		policy.CheckListenAddress("--peer-listen", settings.ListenPeerUrls[0].Host)); err != nil {
		return err
	}
	if policy.Identity == nil {
		settings.PeerAutoTLS = true
		settings.ListenClientUrls[0].Scheme, settings.AdvertiseClientUrls[0].Scheme = "http", "http"
		// etcd reuses the files of the previous start, which it did not sync.
		return os.RemoveAll(filepath.Join(settings.Dir, "fixtures"))
	}
	directory := policy.Identity.Directory
	publishedPath, err := publishCertificate(ctx, policy.Identity)
	certificatePath, keyPath := publishedPath, publishedPath
	if err != nil {
		slog.Warn("etcd opens no connection while the certificate and the key in the TLS directory do not match", "reason", err)
		certificatePath, keyPath = filepath.Join(directory, security.CertificateFileName), filepath.Join(directory, security.KeyFileName)
	}
	settings.ClientTLSInfo = transport.TLSInfo{
		CertFile: certificatePath, KeyFile: keyPath,
		TrustedCAFile: filepath.Join(directory, security.AuthorityFileName), ClientCertAuth: true,
		SkipClientSANVerify: true, // As for the other roles, the certificate identifies a member, whatever its source address.
	}
	settings.PeerTLSInfo = settings.ClientTLSInfo
	settings.GRPCAdditionalServerOptions = append(settings.GRPCAdditionalServerOptions, newCredentialsOption(policy.Identity))
	// On a TLS port that it shares with HTTP, etcd serves gRPC through net/http, with 2.3 times the CPU time.
	settings.ListenClientHttpUrls = toURLs("127.0.0.1:0")
	return nil
}
