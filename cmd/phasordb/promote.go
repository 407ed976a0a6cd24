package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/promotion"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	promotedServiceTimeout = 30 * time.Second
	promotedStatusInterval = 100 * time.Millisecond
)

type promoteCommand struct {
	configStoreFlags
	Attest bool `help:"Declare that each surviving server that has restarted has its original disk. If one has an older copy, acknowledged writes can be lost."`
}

func (c *promoteCommand) Run(ctx context.Context) error {
	identity, err := security.LoadIdentity(c.TLSDir)
	if err != nil {
		return err
	}
	store, err := c.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	dialer := transport.NewDialer(identity.NewMutualConfig(), "")
	dependencies := promotion.Dependencies{Scheduler: task.System, Network: peer.NewNetwork(dialer), ConfigStore: store}
	result, err := promotion.Run(ctx, dependencies, promotion.Config{AttestsDisks: c.Attest})
	printPromotion(result)
	if errors.Is(err, promotion.ErrTooFewSurvivors) {
		return fmt.Errorf("%w; start more of them, or follow the runbook for a lost majority", err)
	}
	if err != nil {
		return err
	}
	return waitForService(ctx, store, dialer)
}

func printPromotion(result promotion.Result) {
	if len(result.Coordinators) > 0 {
		fmt.Printf("The config store continues on %s, from the log of %s.\n", strings.Join(result.Coordinators, ", "), result.NewestCoordinator)
	}
	for _, id := range result.ExcludedReplicas {
		fmt.Printf("Replica %v is excluded until it runs again.\n", id)
	}
	if result.AttestedReplicaCount > 0 {
		fmt.Printf("Attested the disks of %d restarted replicas.\n", result.AttestedReplicaCount)
	}
}

// waitForService returns once every range has an owner that serves it, and a node has confirmed the object store.
// Otherwise it prints the critical problems.
func waitForService(ctx context.Context, store *configstore.Store, dialer *transport.Dialer) error {
	dependencies := clusterstatus.Dependencies{Scheduler: task.System, Network: peer.NewNetwork(dialer), ConfigStore: store, CheckHealth: dialer.CheckHealth}
	var status series.ClusterStatus
	var isStoreConfirmed bool
	for deadline := time.Now().Add(promotedServiceTimeout); time.Now().Before(deadline) && task.System.Sleep(ctx, promotedStatusInterval); {
		status, isStoreConfirmed = clusterstatus.ProbeClusterAndStore(ctx, dependencies)
		if isStoreConfirmed && !status.Stale && status.Ranges.Unowned+status.Ranges.Unavailable == 0 {
			fmt.Println("Every range is served. Run 'phasordb status' for the remaining problems.")
			return nil
		}
	}
	for _, problem := range status.ListProblems() {
		if problem.Severity == series.SeverityCritical {
			fmt.Printf("CRITICAL: %s.\n  Action: %s\n", problem.Message, problem.Action)
		}
	}
	unservedCount := status.Ranges.Unowned + status.Ranges.Unavailable
	if unservedCount == 0 && !isStoreConfirmed {
		return fmt.Errorf("the promotion is complete, but flushed data is not served: no node has confirmed the object store after %v", promotedServiceTimeout)
	}
	return fmt.Errorf("the promotion is complete, but %d of %d ranges are not served after %v", unservedCount, status.Ranges.Total, promotedServiceTimeout)
}
