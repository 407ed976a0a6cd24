package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// ReplacementName returns the name of the process that ReplaceReplica starts for name.
func ReplacementName(name string) string { return name + "-new" }

// ReplaceReplica starts an empty replica at a new address as the member that the running
// process name is. It returns when that process has stopped itself, and removes it from
// the cluster. The replacement may still be rebuilding.
func (c *Cluster) ReplaceReplica(ctx context.Context, name string) error {
	replaced, err := c.Process(name)
	if err != nil {
		return err
	}
	if replaced.Role != RoleJournal || replaced.PID == 0 {
		return fmt.Errorf("replace %s: role=%s pid=%d, expected a running journal replica", name, replaced.Role, replaced.PID)
	}
	if err := c.StartAdditional(ReplacementName(name), name, nil); err != nil {
		return err
	}
	for slices.ContainsFunc(c.Processes(), func(process Process) bool { return process.PID == replaced.PID }) {
		if !task.System.Sleep(ctx, pollInterval) {
			return errors.Join(fmt.Errorf("wait for the exit of the replaced %s: %w", name, ctx.Err()), c.CheckExits())
		}
	}
	if logTail := replaced.ReadLogTail(); !strings.Contains(logTail, cluster.ErrSuperseded.Error()) {
		return fmt.Errorf("%s exited for another reason than its replacement:\n%s", name, logTail)
	}
	return c.removeProcess(name)
}

func (c *Cluster) removeProcess(name string) error {
	if err := c.Kill(name); err != nil {
		return err
	}
	defer c.republish()
	c.supervisorsMutex.Lock()
	defer c.supervisorsMutex.Unlock()
	hasName := func(s *supervisor) bool { return s.description.Name == name }
	c.supervisors = slices.DeleteFunc(slices.Clone(c.supervisors), hasName)
	return nil
}

// WipeAndRestoreConfigStore deletes the data of every coordinator, and then follows the
// runbook's restore, without a backup and without accepting a loss.
func (c *Cluster) WipeAndRestoreConfigStore(ctx context.Context) error {
	return c.damageAndRestoreConfigStore(ctx, c.Wipe)
}

// RollBackAndRestoreConfigStore applies RollBackDisk to every coordinator, and then restores with --replace.
func (c *Cluster) RollBackAndRestoreConfigStore(ctx context.Context) error {
	return c.damageAndRestoreConfigStore(ctx, c.RollBackDisk, "--replace")
}

// damageAndRestoreConfigStore restarts the processes that exit, as Config.Restart does, until the cluster is ready again.
func (c *Cluster) damageAndRestoreConfigStore(ctx context.Context, damage func(name string) error, restoreArgs ...string) error {
	c.isRestoring.Store(true)
	defer c.isRestoring.Store(false)
	for _, coordinator := range c.Processes(RoleCoordinator) {
		if err := damage(coordinator.Name); err != nil {
			return err
		}
	}
	if err := c.restoreConfigStore(ctx, restoreArgs...); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

func (c *Cluster) openBackup(ctx context.Context) error {
	if err := c.restoreConfigStore(ctx); err != nil {
		return err
	}
	c.layout.HasOpenedBackup = true
	return writeJSON(filepath.Join(c.config.DataDirectory, layoutFileName), c.layout)
}

// restoreConfigStore starts the coordinators, which have no data, and runs the restore command.
func (c *Cluster) restoreConfigStore(ctx context.Context, args ...string) error {
	for _, coordinator := range c.Processes(RoleCoordinator) {
		if err := c.Restart(coordinator.Name); err != nil {
			return err
		}
	}
	args = append([]string{"restore", "--object-store", c.config.getObjectStoreURL(c.Sites())}, args...)
	return c.runConfigStoreCommand(ctx, args...)
}

// runConfigStoreCommand runs a command of Config.Binary that takes --etcd.
func (c *Cluster) runConfigStoreCommand(ctx context.Context, args ...string) error {
	args = append(args, "--etcd", strings.Join(c.EtcdEndpoints(), ","))
	if c.config.Secure {
		args = append(args, "--tls-dir", c.credentials.Identity.Directory)
	}
	command := exec.CommandContext(ctx, c.config.Binary, args...)
	command.Env = listInheritedEnvironment()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s: %w\n%s", command, err, output)
	}
	return nil
}
