package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
)

const defaultTokensFile = "tokens.json"

type tokenCommand struct {
	URL         string               `placeholder:"URL" help:"The URL of any node, to use the cluster's tokens. PHASORDB_URL applies if there are credentials and no tokens file."`
	Credentials security.ClientFlags `embed:""`
	TokensFile  string               `env:"PHASORDB_TOKENS_FILE" placeholder:"FILE" help:"Without a URL, the tokens file (default: tokens.json). Servers notice a change of their copy within seconds."`

	Create tokenCreateCommand `cmd:"" help:"Create a token and print it. Only its hash is stored."`
	List   tokenListCommand   `cmd:"" help:"List the names, scopes, prefixes and expiries of the tokens."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke a token, and end its open requests."`
}

// selectStore calls useCluster or useFile. A script that creates or changes a tokens file keeps doing so while PHASORDB_URL is set.
func (c *tokenCommand) selectStore(ctx context.Context, useCluster func(*client.Client) error, useFile func(path string) error) error {
	url := c.URL
	hasCredentials := c.Credentials.Token+c.Credentials.TokenFile+c.Credentials.TLSDir != ""
	if _, err := os.Stat(defaultTokensFile); url == "" && c.TokensFile == "" && err != nil && hasCredentials {
		url = os.Getenv("PHASORDB_URL")
	}
	if url != "" {
		return (&connectionFlags{URL: url, Credentials: c.Credentials}).withClient(ctx, useCluster)
	}
	return useFile(cmp.Or(c.TokensFile, defaultTokensFile))
}

// warnOfUnusedCluster follows a change of the file at path, by a user who may have meant the cluster.
func warnOfUnusedCluster(path string) {
	if os.Getenv("PHASORDB_URL") != "" {
		fmt.Fprintf(os.Stderr, "Only the file %s has changed: copy it to every server. With --url, the command changes the cluster instead.\n", path)
	}
}

type tokenCreateCommand struct {
	Name    string           `arg:"" help:"A name for the token, such as that of its user."`
	Scope   []security.Scope `required:"" placeholder:"SCOPE" help:"read, write, delete or admin, or several separated by commas. Only admin includes the others."`
	Prefix  []string         `sep:"none" placeholder:"PREFIX" help:"Permit only the streams under this prefix, such as grid/sub7/ or north::. It can be repeated."`
	Expires *string          `placeholder:"AGE" help:"The time after which the token expires, such as 30d. The default is never."`
}

func (c *tokenCreateCommand) Run(ctx context.Context, parent *tokenCommand) error {
	prefixes, err := security.ParsePrefixes(c.Prefix)
	if err != nil {
		return fmt.Errorf("--prefix: %w", err)
	}
	var lifetime time.Duration
	if c.Expires != nil {
		if lifetime, err = textformat.ParseDuration(*c.Expires); err != nil || lifetime < time.Second {
			return fmt.Errorf("--expires=%.64q, expected a duration of at least 1s, such as 12h or 30d", *c.Expires)
		}
	}
	token, secret, err := security.NewToken(c.Name, security.Grant{Scopes: c.Scope, Prefixes: prefixes}, lifetime)
	if err != nil {
		return err
	}
	err = parent.selectStore(ctx, func(connection *client.Client) error { return connection.CreateToken(ctx, token) }, func(path string) error {
		err := security.AddToken(path, token)
		if err == nil {
			warnOfUnusedCluster(path)
		}
		return err
	})
	if err == nil {
		_, err = fmt.Println(secret)
	}
	return err
}

type tokenListCommand struct{}

func (tokenListCommand) Run(ctx context.Context, parent *tokenCommand) error {
	var messages []*pb.Token
	err := parent.selectStore(ctx, func(connection *client.Client) (err error) {
		messages, err = connection.ListTokens(ctx)
		return err
	}, func(path string) error {
		tokens, err := security.ListTokens(path)
		for _, token := range tokens {
			message := pb.NewToken(token)
			message.IsInFile, messages = true, append(messages, message)
		}
		return err
	})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSCOPES\tCREATED\tEXPIRES\tSTORE\tPREFIXES")
	for _, message := range messages {
		token, store := message.ToToken(), "cluster"
		if message.IsInFile {
			store = "file"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", token.Name, strings.Join(message.Grant.Scopes, " "), token.CreatedAt.Format(time.RFC3339),
			describeExpiry(token, message.IsRevoked), store, cmp.Or(strings.Join(token.Prefixes, " "), "(all)"))
	}
	return table.Flush()
}

func describeExpiry(token security.Token, isRevoked bool) string {
	switch {
	case isRevoked:
		return "revoked"
	case token.ExpiresAt.IsZero():
		return "never"
	case token.IsExpired(time.Now()):
		return "expired"
	default:
		return token.ExpiresAt.Format(time.RFC3339)
	}
}

type tokenRevokeCommand struct {
	Name string `arg:"" help:"The name of the token."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context, parent *tokenCommand) error {
	return parent.selectStore(ctx, func(connection *client.Client) error { return connection.RevokeToken(ctx, c.Name) }, func(path string) error {
		err := security.RevokeToken(path, c.Name)
		if err == nil {
			warnOfUnusedCluster(path)
		}
		return err
	})
}
