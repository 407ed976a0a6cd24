package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type auditCommand struct {
	connectionFlags
	intervalFlags
	Action string `help:"Select one action, such as delete_stream or refuse_credentials."`
	Actor  string `help:"Select one actor, such as token:NAME."`
	Stream string `xor:"stream" help:"Select the entries of the stream with this name."`
	ID     string `xor:"stream" help:"Select the entries of the stream with this UUID."`
	Limit  int    `default:"1000" help:"The number of the newest entries to print, at most 10000."`
	JSON   bool   `help:"Print one JSON object for each entry."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	parameters := url.Values{"start": {c.Start}, "end": {c.End}, "action": {c.Action}, "actor": {c.Actor},
		"stream": {c.Stream}, "id": {c.ID}, "limit": {strconv.Itoa(c.Limit)}}
	maps.DeleteFunc(parameters, func(_ string, values []string) bool { return values[0] == "" })
	return c.withClient(ctx, func(connection *client.Client) error {
		request := export.Request{Client: connection, Parameters: parameters}
		entries, err := request.ReadAuditLog(ctx)
		if err != nil {
			return err
		}
		if len(entries) > 0 && len(entries) == c.Limit {
			fmt.Fprintf(os.Stderr, "note: the limit is reached; pass --end %d for older entries\n", entries[0].Time)
		}
		if !c.JSON {
			return printAuditTable(entries)
		}
		encoder := json.NewEncoder(os.Stdout)
		for _, entry := range entries {
			if err := encoder.Encode(entry); err != nil {
				return err
			}
		}
		return nil
	})
}

// printAuditTable quotes every text that a caller can choose, so that none controls the terminal.
func printAuditTable(entries []series.AuditEntry) error {
	output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "TIME\tACTION\tACTOR\tADDRESS\tDETAILS")
	for _, entry := range entries {
		var details []string
		for _, key := range slices.Sorted(maps.Keys(entry.Details)) {
			details = append(details, fmt.Sprintf("%s=%q", key, entry.Details[key]))
		}
		if entry.Error != "" {
			details = append(details, fmt.Sprintf("error=%q", entry.Error))
		}
		if entry.Server != "" {
			details = append(details, fmt.Sprintf("server=%q", entry.Server))
		}
		fmt.Fprintf(output, "%s\t%s\t%q\t%q\t%s\n",
			textformat.AppendTime(nil, entry.Time), entry.Action, entry.Actor, entry.Address, strings.Join(details, " "))
	}
	return output.Flush()
}
