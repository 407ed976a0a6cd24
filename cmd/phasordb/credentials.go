package main

import (
	"fmt"
	"path/filepath"
	"strings"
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
