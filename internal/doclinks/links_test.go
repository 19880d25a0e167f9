// Package doclinks has only tests. They check the links between the repository's documents, and the references to
// documents in its source files.
package doclinks

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var (
	// generatedDirectories hold untracked files.
	generatedDirectories = []string{".git", "campaign-failures", "dist", "node_modules", "out", "results"}
	sourceExtensions     = []string{".go", ".js", ".pml", ".py", ".sh", ".yaml"}
	// documentReference matches a document's path from the repository's root, with an optional anchor.
	documentReference = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md(#[\w-]+)?`)
	// anchorPunctuation matches the characters of a heading that GitHub omits from its anchor.
	anchorPunctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// link is a reference from sourcePath to targetPath. Both are relative to the repository's root.
type link struct{ sourcePath, targetPath, anchor string }

// linkIndex holds the links of a file tree, and the anchors of each Markdown file by its path.
type linkIndex struct {
	files   fs.FS
	links   []link
	anchors map[string][]string
}

func buildLinkIndex(t *testing.T, files fs.FS) *linkIndex {
	t.Helper()
	index := &linkIndex{files: files, anchors: map[string][]string{}}
	err := fs.WalkDir(files, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDir():
			return index.addFile(filePath)
		case slices.Contains(generatedDirectories, entry.Name()):
			return fs.SkipDir
		default:
			return nil
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return index
}

func (x *linkIndex) addFile(filePath string) error {
	isMarkdown := path.Ext(filePath) == ".md"
	if !isMarkdown && !slices.Contains(sourceExtensions, path.Ext(filePath)) {
		return nil
	}
	content, err := fs.ReadFile(x.files, filePath)
	if err != nil {
		return err
	}
	if isMarkdown {
		return x.addMarkdown(filePath, content)
	}
	for _, reference := range documentReference.FindAllString(string(content), -1) {
		targetPath, anchor, _ := strings.Cut(reference, "#")
		x.links = append(x.links, link{filePath, targetPath, anchor})
	}
	return nil
}

func (x *linkIndex) addMarkdown(filePath string, content []byte) error {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(content))
	return ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch typed := node.(type) {
		case *ast.Heading:
			x.addAnchor(filePath, extractText(typed, content))
		case *ast.Link:
			return ast.WalkContinue, x.addLink(filePath, string(typed.Destination))
		case *ast.Image:
			return ast.WalkContinue, x.addLink(filePath, string(typed.Destination))
		}
		return ast.WalkContinue, nil
	})
}

func extractText(node ast.Node, content []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(content))
	}
	var builder strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		builder.WriteString(extractText(child, content))
	}
	return builder.String()
}

// addAnchor records the anchor that GitHub gives heading. Repeated headings get the suffixes -1, -2 and so on.
func (x *linkIndex) addAnchor(filePath, heading string) {
	base := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for suffix := 1; slices.Contains(x.anchors[filePath], anchor); suffix++ {
		anchor = fmt.Sprintf("%s-%d", base, suffix)
	}
	x.anchors[filePath] = append(x.anchors[filePath], anchor)
}

// addLink records destination, unless it is an absolute URL.
func (x *linkIndex) addLink(filePath, destination string) error {
	parsed, err := url.Parse(destination)
	if err != nil {
		return fmt.Errorf("%s: %w", filePath, err)
	}
	if parsed.IsAbs() {
		return nil
	}
	targetPath := filePath
	if parsed.Path != "" {
		targetPath = path.Join(path.Dir(filePath), parsed.Path)
	}
	x.links = append(x.links, link{filePath, targetPath, parsed.Fragment})
	return nil
}

var errMissingAnchor = errors.New("no heading has this anchor")

func (x *linkIndex) checkLink(l link) error {
	if _, err := fs.Stat(x.files, l.targetPath); err != nil {
		return err
	}
	if l.anchor != "" && !slices.Contains(x.anchors[l.targetPath], l.anchor) {
		return fmt.Errorf("%s#%s: %w", l.targetPath, l.anchor, errMissingAnchor)
	}
	return nil
}

func TestRepositoryHasNoBrokenLink(t *testing.T) {
	index := buildLinkIndex(t, os.DirFS("../.."))
	if !slices.ContainsFunc(index.links, func(l link) bool { return l.sourcePath == "README.md" }) {
		t.Fatal("found no link in README.md, expected the repository's root at ../..")
	}
	for _, l := range index.links {
		if err := index.checkLink(l); err != nil {
			t.Errorf("%s: %v", l.sourcePath, err)
		}
	}
}

func TestCheckLinkReportsMissingFilesAndAnchors(t *testing.T) {
	// The concatenation keeps documentReference from matching these paths in this file.
	const directory = "docs/"
	const page = "# The `max_faults` key, t\n## Steps\n## Steps\n```sh\n# Comment\n```\n"
	for _, testCase := range []struct {
		fileName, content string
		expected          error
	}{
		{"a.md", "[a](page.md#the-max_faults-key-t) [b](https://example.com/c.md) `[d](e.md)`", nil},
		{"a.md", "[a](page.md#steps-1)", nil},
		{"a.md", "[a](../docs)", nil},
		{"a.md", "[a](page.md#steps-2)", errMissingAnchor},
		{"a.md", "[a](page.md#comment)", errMissingAnchor},
		{"a.md", "| a |\n|---|\n| [b](#steps) |", errMissingAnchor},
		{"a.md", "![a](absent.png)", fs.ErrNotExist},
		{"a.go", "// See " + directory + "page.md#steps.", nil},
		{"a.go", "// See " + directory + "absent.md.", fs.ErrNotExist},
		{"a.py", "# " + directory + "page.md#absent", errMissingAnchor},
	} {
		index := buildLinkIndex(t, fstest.MapFS{
			directory + "page.md":         {Data: []byte(page)},
			directory + testCase.fileName: {Data: []byte(testCase.content)},
		})
		if len(index.links) != 1 {
			t.Fatalf("content=%q: links=%v, expected one", testCase.content, index.links)
		}
		if err := index.checkLink(index.links[0]); !errors.Is(err, testCase.expected) {
			t.Errorf("content=%q: error=%v, expected %v", testCase.content, err, testCase.expected)
		}
	}
}
