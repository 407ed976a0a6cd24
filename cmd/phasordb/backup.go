package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	renameio "github.com/google/renameio/v2/maybe"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/restore"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/audit"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

type backupCommand struct {
	configStoreFlags
	File string `arg:"" help:"The file to create or replace."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	return c.withStore(ctx, func(store *configstore.Store) error {
		state, err := store.ReadState(ctx)
		if err != nil {
			return err
		}
		if !state.IsUsed() {
			return errors.New("the config store holds an empty cluster, whose backup would only replace a useful one")
		}
		if err := renameio.WriteFile(c.File, configstore.EncodeCheckpoint(state), 0o600); err != nil {
			return err
		}
		fmt.Printf("Saved cluster %016x, generation %d, revision %d, to %s.\n", state.ClusterID, state.Generation, state.Revision, c.File)
		return nil
	})
}

type restoreCommand struct {
	configStoreFlags
	ObjectStore    []string      `required:"" sep:"none" env:"PHASORDB_OBJECT_STORE" placeholder:"[SITE=]URL" help:"The nodes' --object-store. Of several, it uses the one with the newest checkpoint."`
	Backup         string        `placeholder:"FILE" help:"A file from 'phasordb backup'. It is used only if no newer checkpoint exists."`
	Replica        []string      `placeholder:"HOST:PORT" help:"Journal replicas whose addresses no checkpoint knows."`
	ReplicaTimeout time.Duration `default:"30s" help:"How long to wait for each journal replica."`
	Replace        bool          `help:"Proceed although the config store holds a state of this cluster. This stops the cluster."`
	AcceptDataLoss bool          `help:"Finish although the result cannot be proven to contain every acknowledged write."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	identity, err := security.LoadIdentity(c.TLSDir)
	if err != nil {
		return err
	}
	config := restore.Config{ReplicaAddresses: c.Replica,
		ReplicaTimeout: c.ReplicaTimeout, MayReplace: c.Replace, AcceptsDataLoss: c.AcceptDataLoss}
	if c.Backup != "" {
		data, err := os.ReadFile(c.Backup)
		if err == nil {
			config.Backup, err = configstore.DecodeCheckpoint(data)
		}
		if err != nil {
			return fmt.Errorf("read --backup %s: %w", c.Backup, err)
		}
	}
	selected, err := openNewestStore(ctx, c.ObjectStore)
	if err != nil {
		return err
	}
	objects := selected.Objects
	config.StoreLocationDigest = selected.LocationDigest
	return c.withStore(ctx, func(store *configstore.Store) error {
		dependencies := restore.Dependencies{
			Scheduler:        task.System,
			Network:          peer.NewNetwork(transport.NewDialer(identity.NewMutualConfig(), "")),
			ConfigStore:      store,
			Objects:          objects,
			NewPresenceCheck: func() storeidentity.PresenceCheck { return tree.NewPresenceCheck(objects) },
		}
		config.ReportResult = func(result *restore.Result) { reportRestore(ctx, objects, result) }
		_, err := restore.Run(ctx, dependencies, config)
		return err
	})
}

func summarizeRestore(result *restore.Result) string {
	switch {
	case len(result.Risks) > 0:
		return "Garbage collection is suspended until you delete the object clusters/config-restored. Run 'phasordb verify'."
	case len(result.Base.Replicas) == 0:
		return "That state names no journal replica, as in a data backup, so writes that were acknowledged after it are absent.\n" +
			"A data backup has its own cluster ID: restart the collectors and other clients that are to use it."
	default:
		return "Every acknowledged write is accounted for."
	}
}

// reportRestore prints result, and adds it to the audit log.
func reportRestore(ctx context.Context, objects objectstore.Store, result *restore.Result) {
	fmt.Printf("Restored cluster %016x as generation %d, from revision %d in %s and from the journals.\n",
		result.Base.ClusterID, result.State.Generation, result.Base.Revision, result.Source)
	for _, risk := range result.Risks {
		fmt.Println("Acknowledged writes may be missing:", risk)
	}
	if result.Base.Settings.RetentionRules != "" && len(result.DisabledRules) > 0 {
		fmt.Println("Retention is off, because a later change of it may be lost. These are its last known rules:")
		_ = printRetentionRules(result.DisabledRules, nil) // The restore has succeeded.
	} else if previous := result.DisabledRetention; previous != 0 {
		fmt.Printf("Retention is off, because a later change of it may be lost. Its last known value is %s.\n", textformat.FormatDuration(previous))
	}
	if len(result.Risks) > 0 || len(result.Base.Replicas) == 0 {
		fmt.Println("A token that was revoked after that state may be valid again: check 'phasordb token list --url URL'.")
	}
	fmt.Println(summarizeRestore(result))
	if err := audit.RecordRestore(ctx, objects, result.State, len(result.Risks) > 0); err != nil {
		fmt.Fprintln(os.Stderr, "warning: the audit log lacks this restore:", err)
	}
}
