package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/phasordb/phasordb/internal/dev/devserver"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
)

type devCommand struct {
	Sites            int      `help:"The number of sites, fixed at the first start: 1, 2 or 3. Several sites share six coordinators and six replicas equally."`
	Witness          bool     `help:"With --sites 3, run no node in the third site."`
	Nodes            int      `help:"The number of nodes. The default is that of the previous start, or 4, or 6 in three full sites."`
	DataDir          string   `default:"phasordb-data" placeholder:"DIR" help:"The directory for data, logs and cluster.json. A second start keeps the data."`
	HTTPPort         int      `default:"8420" help:"The port of the cluster's URL. 0 selects a free one."`
	NoRestart        bool     `help:"Do not restart a process that exits."`
	Demo             bool     `help:"Write a simulated sensor fleet continuously."`
	Secure           bool     `help:"Use TLS and tokens, which are created in the data directory."`
	JournalGroups    int      `help:"The number of journal groups. The default is that of the previous start, or 1."`
	JournalGroupSize int      `help:"The replicas in each journal group, fixed at the first start. The default is 3, or 6 with several sites."`
	Ranges           int      `help:"The number of hash ranges, fixed at the first start. The default is 256 for each node."`
	ObjectStore      []string `sep:"none" placeholder:"[SITE=]URL" help:"A file:// or s3:// URL, or one for each site. The default is a directory in the data directory for each site with nodes."`
	OpenBackup       bool     `help:"At the first start, open the result of 'phasordb backup-data' in --object-store."`
	influxFlags
}

func (c *devCommand) Run(ctx context.Context) error {
	if err := checkServerPlatform(); err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the phasordb executable: %w", err)
	}
	return devserver.Run(ctx, devserver.Options{
		Cluster: localcluster.Config{
			Binary: binary, DataDirectory: c.DataDir, ObjectStoreURL: strings.Join(c.ObjectStore, " "), Restart: !c.NoRestart, Secure: c.Secure,
			Sites:     localcluster.Sites{Count: c.Sites, HasWitness: c.Witness},
			NodeCount: c.Nodes, JournalGroupCount: c.JournalGroups, JournalGroupSize: c.JournalGroupSize, RangeCount: c.Ranges,
			Finalize: true, OpensBackup: c.OpenBackup, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: c.formatArguments()},
		},
		Port: c.HTTPPort, Demo: c.Demo, OnReady: c.printBanner, InfluxOrganizations: c.buildOrganizations(),
	})
}

func (c *devCommand) printBanner(url string, credentials security.LocalCredentials) {
	fmt.Printf("PhasorDB is ready at %s\n", url)
	fmt.Printf("Processes: %s\n", filepath.Join(c.DataDir, localcluster.DescriptionFileName))
	fmt.Printf("Logs:      %s\n", filepath.Join(c.DataDir, localcluster.LogDirectoryName))
	if c.Secure {
		fmt.Printf("Clients:   --url %s --tls-ca %s --token-file %s\n", url,
			filepath.Join(credentials.Identity.Directory, security.AuthorityFileName), credentials.AdminTokenFile)
	}
	if c.Secure && c.OpenBackup {
		fmt.Println("Tokens:    one in a copied tokens file that was revoked after the backup is valid here; check 'phasordb token list'")
	}
	if c.Demo {
		fmt.Printf("Demo:      a simulated fleet writes streams such as %s/substation-001::pmu-1/VA_MAG\n", devserver.DemoPrefix)
	}
	fmt.Println("Press Ctrl-C to stop.")
}
