package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

type devicesCommand struct {
	connectionFlags
	Prefix string               `help:"Select the devices whose names start with this text."`
	State  []series.DeviceState `placeholder:"STATE" help:"Select the devices that are ok, invalid, silent or never_connected."`
	JSON   bool                 `help:"Print the document of GET /v1/devices."`
	Check  bool                 `help:"Exit with the code 1 if a printed device is not ok, or a printed collector is down."`
	Forget string               `placeholder:"COLLECTOR" help:"First remove a retired collector, with the devices that no other one has."`
}

func (c *devicesCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		if c.Forget != "" {
			if err := connection.ForgetCollector(ctx, c.Forget); err != nil {
				return err
			}
			fmt.Fprintf(os.Stderr, "The collector %s is no longer listed. It is listed again if it returns.\n", c.Forget)
		}
		list, err := connection.ListDevices(ctx, series.DeviceFilter{Prefix: c.Prefix, States: c.State})
		if err != nil {
			return err
		}
		if c.JSON {
			err = json.MarshalEncode(jsontext.NewEncoder(os.Stdout, jsontext.WithIndent("  ")), list)
		} else {
			err = printDevices(list)
		}
		if err == nil && c.Check {
			err = checkDevices(list)
		}
		return err
	})
}

func checkDevices(list *series.DeviceList) error {
	if index := slices.IndexFunc(list.Collectors, func(c series.CollectorStatus) bool { return c.State != series.DeviceOK }); index >= 0 {
		return fmt.Errorf("the collector %s is down", list.Collectors[index].Name)
	}
	if index := slices.IndexFunc(list.Devices, func(d series.DeviceStatus) bool { return d.State != series.DeviceOK }); index >= 0 {
		return fmt.Errorf("the device %s is %s", list.Devices[index].Name, list.Devices[index].State)
	}
	return nil
}

func printDevices(list *series.DeviceList) error {
	output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "DEVICE\tSTATE\tLAST FRAME\tLATENCY\tMISSING\tFLAGGED\tCOLLECTORS\tDETAIL")
	for _, device := range list.Devices {
		latency, details, okCount := "-", []string{device.Detail}, 0
		if device.Latency != nil {
			latency = time.Duration(*device.Latency).Round(time.Millisecond).String()
		}
		for _, collector := range device.Collectors {
			if collector.State == series.DeviceOK {
				okCount++
			} else if collector.State != device.State {
				details = append(details, fmt.Sprintf("%s: %s", collector.Name, collector.State))
			}
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%.1f%%\t%.1f%%\t%d of %d ok\t%s\n", device.Name, device.State, formatOptionalTime(device.LastFrame), latency,
			100*device.MissingFraction, 100*device.FlaggedFraction, okCount, len(device.Collectors), strings.TrimPrefix(strings.Join(details, "; "), "; "))
	}
	fmt.Fprintln(output, "\nCOLLECTOR\tSTATE\tLAST REPORT\tDEVICES\tSPOOL")
	for _, collector := range list.Collectors {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\n", collector.Name, collector.State, formatOptionalTime(collector.LastReport),
			collector.DeviceCount, humanize.IBytes(uint64(max(collector.SpoolBytes, 0))))
	}
	return output.Flush()
}

func formatOptionalTime(unixNanoseconds *int64) string {
	if unixNanoseconds == nil {
		return "-"
	}
	return time.Unix(0, *unixNanoseconds).UTC().Format(time.RFC3339)
}
