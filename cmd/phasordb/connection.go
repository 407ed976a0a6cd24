package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// connectionFlags are the flags of every client command.
type connectionFlags struct {
	URL         string               `env:"PHASORDB_URL" default:"http://127.0.0.1:8420" help:"The URL of any node, or several URLs separated by commas."`
	Credentials security.ClientFlags `embed:""`
}

func (f *connectionFlags) connect(ctx context.Context) (*client.Client, error) {
	tlsConfig, token, err := f.Credentials.Load()
	if err != nil {
		return nil, series.Errorf(series.CodeInvalid, "%v", err)
	}
	connection, err := client.Connect(ctx, f.URL, client.Options{TLS: tlsConfig, Token: token})
	if err != nil && strings.HasPrefix(f.URL, "http://") && strings.Contains(err.Error(), "400 Bad Request") {
		err = fmt.Errorf("%w; a server with TLS needs an https URL", err)
	}
	if err != nil && strings.Contains(err.Error(), "unknown authority") {
		err = fmt.Errorf("%w; pass the cluster's ca.crt as --tls-ca", err)
	}
	return connection, err
}

// withClient calls use with a client of the cluster, and closes it afterwards.
func (f *connectionFlags) withClient(ctx context.Context, use func(*client.Client) error) error {
	connection, err := f.connect(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return use(connection)
}
