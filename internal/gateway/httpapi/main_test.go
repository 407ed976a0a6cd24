package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// testServer serves the API in front of a cluster of real processes.
type testServer struct {
	url           string
	cluster       *clustertest.Cluster
	client        *client.Client
	specification *openapi3.T
}

func loadSpecification(t *testing.T) *openapi3.T {
	t.Helper()
	specification, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	if err == nil {
		err = specification.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return specification
}

func startTestServer(t *testing.T, config localcluster.Config) *testServer {
	cluster := clustertest.Start(t, config)
	connection := cluster.ConnectClient(t.Context())
	mux := http.NewServeMux()
	Register(mux, connection, InfluxOrganizations{}, time.Now)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return &testServer{server.URL, cluster, connection, loadSpecification(t)}
}

// send makes the request "METHOD PATH", and checks a JSON reply against the OpenAPI document.
func (s *testServer) send(t *testing.T, line, body string) (status int, reply string) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, s.url+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	if response.Header.Get("Content-Type") == "application/json" {
		input := &openapi3filter.ResponseValidationInput{Status: response.StatusCode, Header: response.Header, RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: request, Route: &routers.Route{Spec: s.specification, Operation: s.specification.Paths.Find(findPathTemplate(request.URL.Path)).GetOperation(method)},
		}}
		if err := openapi3filter.ValidateResponse(t.Context(), input.SetBodyBytes(content)); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), "application/vnd.apache.") { // It is binary.
		return response.StatusCode, string(content)
	}
	return response.StatusCode, strings.ReplaceAll(string(content), "}\n", "}")
}

func findPathTemplate(path string) string {
	if strings.HasPrefix(path, "/v1/snapshots/") {
		return "/v1/snapshots/{name}"
	}
	if strings.HasPrefix(path, "/v1/scans/") {
		return "/v1/scans/{name}"
	}
	return path
}

func (s *testServer) expectReply(t *testing.T, line, body, expected string) {
	t.Helper()
	if status, actual := s.send(t, line, body); status != http.StatusOK || actual != expected {
		t.Errorf("%s returned %d %s, expected 200 %s", line, status, actual, expected)
	}
}

func (s *testServer) requireStatus(t *testing.T, line, body string, expected int) string {
	t.Helper()
	actual, reply := s.send(t, line, body)
	require.Equal(t, expected, actual, "%s %s returned %s", line, body, reply)
	return reply
}

// formatList joins the results of format for the indexes below count with commas.
func formatList(format string, count int) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(elements, ",")
}
