// Package promotion resumes service on the coordinators and replicas that answer, when the others are lost.
//
// Invariant: the survivors have one member of every majority, and stop counting for the former quorums before anything
// is decided from their disks. So the result has every committed transaction and every acknowledged write, and the
// absent members can commit nothing further. docs/internals/promotion.md has the steps.
package promotion

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// probeTimeout is the silence after which a server counts as absent.
	probeTimeout = 2 * time.Second
	// quorumTimeout leaves a config store that has a quorum the time for an election.
	quorumTimeout = 3 * time.Second
	stepTimeout   = 20 * time.Second
	// restartTimeout covers the requests to silent peers that a stopping etcd leader finishes first.
	restartTimeout = 40 * time.Second
	pollInterval   = 50 * time.Millisecond
)

// The reasons for which a promotion is refused.
var (
	ErrTooFewSurvivors  = errors.New("too few members survive to prove that they have every acknowledged write")
	ErrNeedsAttestation = errors.New("a restarted server cannot prove that its disk is current")
)

func newAttestationError(role string, names []string) error {
	return fmt.Errorf("%w: if %s %s has its original disk, and not a copy or a snapshot, run 'phasordb promote --attest'",
		ErrNeedsAttestation, role, strings.Join(names, ", "))
}

// Dependencies gives a promotion access to the cluster.
type Dependencies struct {
	Scheduler task.Scheduler
	Network   peer.Network
	// ConfigStore must not be loaded. Run loads it.
	ConfigStore *configstore.Store
}

// Config describes a promotion.
type Config struct {
	// AttestsDisks declares that no restarted survivor has an older copy of its disk.
	AttestsDisks bool
}

// Result describes what a promotion has changed.
type Result struct {
	// Coordinators names the survivors, and NewestCoordinator the one whose log continues. They are empty if the config store had a quorum.
	Coordinators      []string
	NewestCoordinator string
	ExcludedReplicas  []cluster.ReplicaID
	// AttestedReplicaCount counts the restarted replicas that seals now rely on.
	AttestedReplicaCount int
}

type promoter struct {
	Dependencies
	config Config
	id     uint64
	result Result
}

// Run returns once seals and new journals need only the survivors. After an error it returns what it has changed, and can run again.
func Run(ctx context.Context, dependencies Dependencies, config Config) (Result, error) {
	p := &promoter{Dependencies: dependencies, config: config, id: max(dependencies.Scheduler.Random().Uint64(), 1)}
	err := p.run(ctx)
	return p.result, err
}

func (p *promoter) run(ctx context.Context) error {
	quorum := task.StartCalls(p.Scheduler, 1, func(int) error {
		ctx, cancel := p.Scheduler.WithTimeout(ctx, quorumTimeout)
		defer cancel()
		return p.ConfigStore.WaitForQuorum(ctx)
	})
	survivors := p.findSurvivors(ctx)
	_, quorumError := quorum.Next()
	if err := CheckSingleLineage(configstore.ListReports(survivors)); err != nil {
		return err
	}
	if quorumError != nil && len(survivors) == 0 {
		return fmt.Errorf("no coordinator answers (check --etcd and --tls-dir): %w", quorumError)
	}
	if quorumError != nil {
		if err := p.promoteCoordinators(ctx, survivors); err != nil {
			return err
		}
	}
	loadContext, cancel := p.Scheduler.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := p.ConfigStore.Load(loadContext); err != nil {
		return err
	}
	ctx, cancel = p.Scheduler.WithTimeout(ctx, 3*stepTimeout)
	defer cancel()
	// The other coordinators can be promoted too, even if no replica is absent. An interrupted run may not have recorded its ID.
	promotions, _ := findNewestLineage(configstore.ListReports(survivors))
	if len(promotions) > 0 && p.ConfigStore.Snapshot().Permits(cluster.FormatVersion5) {
		if err := p.ConfigStore.RecordPromotion(ctx, promotions[len(promotions)-1]); err != nil {
			return err
		}
	}
	return p.promoteReplicas(ctx)
}
