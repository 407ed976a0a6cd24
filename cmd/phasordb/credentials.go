package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/phasordb/phasordb/internal/platform/security"
)

type certsCommand struct {
	Machines []string `arg:"" name:"host" help:"The DNS name or IP address of each machine. Join several names of one machine with commas."`
	Dir      string   `default:"certs" placeholder:"DIR" help:"The directory of the certificate authority, which the first run creates (default: ${default})."`
	Days     uint16   `default:"825" help:"The validity of the machines' certificates."`
}

func (c *certsCommand) Run() error {
	authority, err := security.OpenAuthority(c.Dir)
	if err != nil {
		return err
	}
	for _, machine := range c.Machines {
		directory, err := authority.Issue(strings.Split(machine, ","), time.Duration(c.Days)*24*time.Hour)
		if err != nil {
			return err
		}
		fmt.Printf("Created %s: copy it to that machine, and pass it as --tls-dir.\n", directory)
	}
	fmt.Printf("Give %s to clients, as --tls-ca. Keep %s off the servers.\n",
		filepath.Join(c.Dir, security.AuthorityFileName), filepath.Join(c.Dir, security.AuthorityKeyFileName))
	return nil
}

type tokenCommand struct {
	TokensFile string `default:"tokens.json" env:"PHASORDB_TOKENS_FILE" placeholder:"FILE" help:"The tokens file (default: ${default}). Servers notice a change of their copy within seconds."`

	Create tokenCreateCommand `cmd:"" help:"Create a token and print it. The file keeps only its hash."`
	List   tokenListCommand   `cmd:"" help:"List the names and scopes of the tokens."`
	Revoke tokenRevokeCommand `cmd:"" help:"Remove a token."`
}

type tokenCreateCommand struct {
	Name  string           `arg:"" help:"A name for the token, such as that of its user."`
	Scope []security.Scope `required:"" placeholder:"SCOPE" help:"read, write, delete or admin, or several separated by commas. Only admin includes the others."`
}

func (c *tokenCreateCommand) Run(parent *tokenCommand) error {
	secret, err := security.CreateToken(parent.TokensFile, c.Name, c.Scope)
	if err == nil {
		_, err = fmt.Println(secret)
	}
	return err
}

type tokenListCommand struct{}

func (tokenListCommand) Run(parent *tokenCommand) error {
	tokens, err := security.ListTokens(parent.TokensFile)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSCOPES\tCREATED")
	for _, token := range tokens {
		fmt.Fprintf(table, "%s\t%s\t%s\n", token.Name, strings.Trim(fmt.Sprint(token.Scopes), "[]"), token.CreatedAt.Format(time.RFC3339))
	}
	return table.Flush()
}

type tokenRevokeCommand struct {
	Name string `arg:"" help:"The name of the token."`
}

func (c *tokenRevokeCommand) Run(parent *tokenCommand) error {
	return security.RevokeToken(parent.TokensFile, c.Name)
}
