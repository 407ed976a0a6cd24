package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const directStatusTimeout = 3 * time.Second

type statusCommand struct {
	connectionFlags
	JSON   bool     `help:"Print the document of GET /v1/status."`
	Check  bool     `help:"Exit with the code 1 if a node is down, or there is any problem other than those of devices and collectors."`
	Ignore []string `placeholder:"CODE" help:"The problem codes that --check accepts, such as gc_suspended."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	var status *series.ClusterStatus
	err := c.withClient(ctx, func(connection *client.Client) (err error) {
		status, err = connection.Status(ctx)
		return err
	})
	if err != nil {
		if status = c.fetchWithoutRoutes(ctx); status == nil {
			return err
		}
	}
	if c.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(status)
	} else {
		err = clusterstatus.WriteText(os.Stdout, status)
	}
	if err != nil || !c.Check {
		return err
	}
	for _, problem := range status.ListServerProblems() {
		if !slices.Contains(c.Ignore, problem.Code) {
			return fmt.Errorf("the cluster has problems, starting with %s", problem.Code)
		}
	}
	return nil
}

// fetchWithoutRoutes asks the servers of --url directly, which may be replicas, coordinators or starting nodes.
// It returns the newest status, or nil if none answers.
func (c *statusCommand) fetchWithoutRoutes(ctx context.Context) (newest *series.ClusterStatus) {
	tlsConfig, token, err := c.Credentials.Load()
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, directStatusTimeout)
	defer cancel()
	urls := strings.Split(c.URL, ",")
	calls := task.StartCalls(task.System, len(urls), func(index int) *series.ClusterStatus {
		address, usesTLS, err := transport.ParseURL(strings.TrimSpace(urls[index]))
		if err != nil {
			return nil
		}
		dialer := transport.NewDialer(nil, token)
		if usesTLS {
			dialer = transport.NewDialer(cmp.Or(tlsConfig, &tls.Config{}), token)
		}
		status, _ := clusterstatus.Fetch(ctx, transport.NewClient(dialer, address, pbconnect.NewStatusServiceClient)) // It is nil after an error.
		return status
	})
	for range urls {
		if _, status := calls.Next(); status != nil && (newest == nil || status.Revision > newest.Revision) {
			newest = status
		}
	}
	return newest
}
