package httpapi

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// infinityQuery is a query of Grafana's Infinity data source.
type infinityQuery struct {
	URL, Type    string
	RootSelector string                                         `json:"root_selector"`
	Options      struct{ Params []struct{ Key, Value string } } `json:"url_options"`
	Columns      []struct{ Selector, Type string }
}

// fetchFirstRow sends the query with variables substituted, checks the types of its columns, and returns their first cells.
func (q infinityQuery) fetchFirstRow(t *testing.T, s *testServer, variables map[string]string) string {
	parameters := url.Values{}
	for _, parameter := range q.Options.Params {
		parameters.Add(parameter.Key, os.Expand(parameter.Value, func(name string) string {
			name = strings.TrimSuffix(name, ":raw")
			require.Contains(t, variables, name)
			return variables[name]
		}))
	}
	status, reply := s.send(t, "GET "+q.URL+"?"+parameters.Encode(), "")
	require.Equal(t, http.StatusOK, status, reply)
	records := q.parseRecords(t, reply)
	require.Greater(t, len(records), 1, "%s returned no row", q.URL)
	var cells []string
	for _, column := range q.Columns {
		require.Contains(t, records[0], column.Selector)
		cell := records[1][slices.Index(records[0], column.Selector)]
		var err error
		switch column.Type {
		case "timestamp":
			_, err = time.Parse(time.RFC3339, cell)
		case "number":
			_, err = strconv.ParseFloat(cell, 64)
		}
		require.NoError(t, err)
		cells = append(cells, cell)
	}
	return strings.Join(cells, ",")
}

// parseRecords returns a header and rows. For JSON, it returns only the first row.
func (q infinityQuery) parseRecords(t *testing.T, reply string) [][]string {
	if q.Type == "csv" {
		records, err := csv.NewReader(strings.NewReader(reply)).ReadAll()
		require.NoError(t, err)
		return records
	}
	var document map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(reply), &document))
	var rows []map[string]any
	member := strings.TrimSuffix(strings.TrimPrefix(q.RootSelector, "$append([], "), ")")
	require.NoError(t, json.Unmarshal(document[member], &rows))
	records := make([][]string, 2)
	for key, value := range rows[0] {
		records[0] = append(records[0], key)
		records[1] = append(records[1], fmt.Sprint(value))
	}
	return records
}

func testGrafanaDashboard(t *testing.T, s *testServer) {
	const device, times = "demo/substation-001::pmu-1/", "1700000000000000000,1700000001000000000,1700000002000000000"
	s.writeStream(t, device+"VA_ANG", `"unit":"deg"`, times, "170,-170,-150")
	s.writeStream(t, device+"VA_MAG", `"unit":"V"`, times, "7200,3600,7200")
	s.writeStream(t, device+"VB_MAG", `"unit":"V"`, times, "0,0,0")
	s.writeStream(t, "=E1/V", "", times, "1,2,3")
	var dashboard struct {
		Templating struct {
			List []struct {
				Name, Type string
				Query      json.RawMessage
			}
		}
		Panels []struct{ Targets []infinityQuery }
	}
	content, err := os.ReadFile("../../../deploy/grafana/dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &dashboard))

	variables := map[string]string{"__from": "1700000000000", "__to": "1700000003000"}
	for _, variable := range dashboard.Templating.List {
		var value string
		if variable.Type == "query" {
			var query struct{ InfinityQuery infinityQuery }
			require.NoError(t, json.Unmarshal(variable.Query, &query))
			value = query.InfinityQuery.fetchFirstRow(t, s, variables)
			require.Equal(t, "=E1/V", query.InfinityQuery.fetchFirstRow(t, s, map[string]string{"prefix": "=E1"}))
		} else {
			require.NoError(t, json.Unmarshal(variable.Query, &value))
		}
		variables[variable.Name] = value
	}
	var actual []string
	for _, panel := range dashboard.Panels {
		actual = append(actual, panel.Targets[0].fetchFirstRow(t, s, variables))
	}
	const firstWindow = "2023-11-14T22:13:19.999344640Z,170,170,170"
	sag := device + "VA_MAG,2023-11-14T22:13:21.000000000Z,2023-11-14T22:13:21.000000000Z,3600,0.5"
	warning := device + "VB_MAG was not searched: it has no positive value from which relative_to=median can estimate its level"
	require.Equal(t, []string{firstWindow, firstWindow, sag, warning}, actual)
}
