package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/process/signin"
)

// serverFlags are the flags of every server role.
type serverFlags struct {
	Listen    string     `default:"${listen}" placeholder:"HOST:PORT" help:"The address to listen on (default: ${default})."`
	Advertise string     `placeholder:"HOST:PORT" help:"The address at which other processes reach this one. The default is --listen."`
	Etcd      []string   `env:"PHASORDB_ETCD" placeholder:"HOST:PORT" help:"The client addresses of the config store's members (default: 127.0.0.1:8379)."`
	Location  string     `env:"PHASORDB_LOCATION" placeholder:"SITE/RACK/HOST" help:"The failure domains of this server. The default is the host name."`
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`

	ShutdownDelay time.Duration `default:"0s" help:"After SIGTERM, fail /healthz for this long before stopping, so that a load balancer notices."`

	TLSDir     string `name:"tls-dir" env:"PHASORDB_TLS_DIR" placeholder:"DIR" help:"This machine's directory from 'phasordb certs'. It turns on TLS, and requires --tokens-file."`
	TokensFile string `env:"PHASORDB_TOKENS_FILE" placeholder:"FILE" help:"The file from 'phasordb token create'."`
	EtcdTLSDir string `name:"etcd-tls-dir" placeholder:"DIR" help:"The ca.crt, tls.crt and tls.key for an external etcd. The default is --tls-dir."`
	Insecure   bool   `help:"Permit addresses other than loopback without TLS and tokens."`

	AllowedHosts string `env:"PHASORDB_ALLOWED_HOSTS" placeholder:"NAME,..." help:"Without TLS, the further host names by which clients may call this server."`

	// A role derives these from its own flags.
	memoryLimitBytes int64
	signIn           signin.Flags
}

const defaultEtcdAddress = "127.0.0.1:8379"

func (f *serverFlags) run(ctx context.Context, role func(context.Context, *server.Environment) error) error {
	if err := checkServerPlatform(); err != nil {
		return err
	}
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: f.LogLevel})))
	policy, err := access.LoadPolicy(f.TLSDir, f.TokensFile, f.Insecure)
	if err != nil {
		return err
	}
	policy.AllowedHosts = f.AllowedHosts
	if f.signIn.Issuer != "" && policy.Identity == nil {
		return errors.New("--oidc-issuer requires --tls-dir and --tokens-file, because a server without them accepts every request")
	}
	if policy.Provider, err = f.signIn.Start(ctx); err != nil {
		return err
	}
	etcdIdentity, err := security.LoadEtcdIdentity(f.EtcdTLSDir, f.TLSDir)
	if err != nil {
		return err
	}
	options := server.Options{Listen: f.Listen, Advertise: f.Advertise, EtcdEndpoints: f.Etcd, EtcdTLS: etcdIdentity.NewMutualConfig(), Policy: policy,
		ShutdownDelay: f.ShutdownDelay, MemoryLimitBytes: f.memoryLimitBytes}
	if options.Location, err = f.resolveLocation(); err != nil {
		return fmt.Errorf("--location: %w", err)
	}
	if len(f.Etcd) == 0 {
		options.EtcdEndpoints = []string{defaultEtcdAddress}
	}
	return server.Run(ctx, options, role)
}

func (f *serverFlags) resolveLocation() (cluster.Location, error) {
	if f.Location != "" {
		return cluster.ParseLocation(f.Location)
	}
	hostName, err := os.Hostname()
	if err != nil {
		return "", err
	}
	return cluster.ParseLocation(hostName)
}

// byteSize is a flag value such as 512MiB or 8GB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size == 0 || size > math.MaxInt64/2 {
		return fmt.Errorf("expected a positive size such as 512MiB, actual %q", text)
	}
	*s = byteSize(size)
	return nil
}

func checkServerPlatform() error {
	if runtime.GOOS == "windows" {
		return errors.New("the servers are not supported on Windows")
	}
	return nil
}
