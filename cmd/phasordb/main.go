// Command phasordb runs the servers of PhasorDB, and its client commands.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
)

type commands struct {
	Version kong.VersionFlag `help:"Print the version and the commit."`

	Dev         devCommand         `cmd:"" group:"Servers" help:"Run a whole cluster on this machine."`
	Coordinator coordinatorCommand `cmd:"" group:"Servers" help:"Run a coordinator: a member of the config store, and the controller."`
	Journal     journalCommand     `cmd:"" group:"Servers" help:"Run a journal replica."`
	Node        nodeCommand        `cmd:"" group:"Servers" help:"Run a storage node."`

	Status statusCommand `cmd:"" group:"Client commands" help:"Print the state of the cluster, and its problems."`
	Query  queryCommand  `cmd:"" group:"Client commands" help:"Print points, statistics or stream names."`
	Import importCommand `cmd:"" group:"Client commands" help:"Store CSV, Parquet, Arrow and COMTRADE files, and C37.118 captures, as streams."`
	Tag    tagCommand    `cmd:"" group:"Client commands" help:"Set or remove tags of existing streams."`
	Export exportCommand `cmd:"" group:"Client commands" help:"Write streams, joined on time, as CSV, Parquet, Arrow or COMTRADE."`
	Prefer preferCommand `cmd:"" group:"Client commands" help:"Choose the version of conflicting values that queries return."`
	Delete deleteCommand `cmd:"" group:"Client commands" help:"Delete points or streams."`

	Subscribe subscribeCommand `cmd:"" group:"Client commands" help:"Print the writes and deletions of streams as they happen."`
	Snapshot  snapshotCommand  `cmd:"" group:"Client commands" help:"Create, list and delete snapshots."`
	Deletions deletionsCommand `cmd:"" group:"Client commands" help:"List and undo deletions."`
	Collect   collectCommand   `cmd:"" group:"Client commands" help:"Receive IEEE C37.118 data from PMUs and store it."`
	Publish   publishCommand   `cmd:"" group:"Client commands" help:"Send live or recorded streams as IEEE C37.118 data."`
	Devices   devicesCommand   `cmd:"" group:"Client commands" help:"Print the health of the devices and their collectors."`
	Rules     rulesCommand     `cmd:"" group:"Client commands" help:"Store derived streams, and raise alarms."`

	Verify     verifyCommand     `cmd:"" group:"Operations" help:"Check the checksums and summaries of all stored data."`
	Retention  retentionCommand  `cmd:"" group:"Operations" help:"Print or change the rules by which the cluster deletes old points, and keeps their statistics."`
	Audit      auditCommand      `cmd:"" group:"Operations" help:"Print who deleted or changed what, and the refused credentials."`
	Certs      certsCommand      `cmd:"" group:"Operations" help:"Create the certificates for TLS."`
	Token      tokenCommand      `cmd:"" group:"Operations" help:"Create, list and revoke tokens."`
	Drain      drainCommand      `cmd:"" group:"Operations" help:"Move all work off a node or a journal group."`
	Remove     removeCommand     `cmd:"" group:"Operations" help:"Take a coordinator out of the voters of the config store."`
	Readmit    readmitCommand    `cmd:"" group:"Operations" help:"End the exclusion or the probation of a host, or let a removed coordinator join again."`
	Forget     forgetCommand     `cmd:"" group:"Operations" help:"Stop reporting a node or a coordinator that was removed permanently."`
	Finalize   finalizeCommand   `cmd:"" group:"Operations" help:"Complete a rolling upgrade. After that, no rollback is possible."`
	Backup     backupCommand     `cmd:"" group:"Operations" help:"Save the config store to a file."`
	BackupData backUpDataCommand `cmd:"" group:"Operations" help:"Copy all data to another object store, incrementally."`
	Restore    restoreCommand    `cmd:"" group:"Operations" help:"Rebuild a lost config store from the object store, the journals and a backup."`
	Promote    promoteCommand    `cmd:"" group:"Operations" help:"Continue on the coordinators and replicas that answer, after the loss of a site. Never run it in two sites."`
	Attest     attestCommand     `cmd:"" group:"Operations" help:"Declare that a restarted journal replica's disk is intact, to unblock a takeover."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	parsed := kong.Parse(&commands{}, kong.Name("phasordb"), kong.Description("A distributed time-series store for synchrophasor data."),
		kong.Vars{"version": formatVersion()}, kong.OptionFunc(registerNumberMappers),
		kong.BindTo(ctx, (*context.Context)(nil)), kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}))
	parsed.FatalIfErrorf(checkRepeatedFlags(parsed))
	parsed.FatalIfErrorf(parsed.Run())
}

func formatVersion() string {
	program := buildinfo.Describe()
	return fmt.Sprintf("phasordb %s (commit %s, format version %d)", program.Version, program.Commit, program.MaxFormatVersion)
}
