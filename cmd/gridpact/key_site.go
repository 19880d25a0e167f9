package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

// addSiteKeyFlag returns the function that gives the path of a controller's private key.
func addSiteKeyFlag(command *cobra.Command) (getPath func(configPath string, id model.NodeID) string) {
	path := command.Flags().String("site-key", "", "this site's private key `FILE` (default: keys/I.key beside --config)")
	return func(configPath string, id model.NodeID) string {
		return cmp.Or(*path, config.GetSiteKeyPath(configPath, id))
	}
}

func newKeyGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate --config FILE --id I",
		Short: "Create a site's private key unless it exists, and print its public key",
		Args:  cobra.NoArgs,
	}
	configPath, getPath := addClusterFileFlag(command), addSiteKeyFlag(command)
	id := command.Flags().Uint16("id", 0, "the site's id, which the cluster file need not have yet")
	cobra.CheckErr(command.MarkFlagRequired("id"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *id >= model.MaxControllers {
			return newUsageError(fmt.Errorf("--id=%d, expected 0 to %d", *id, model.MaxControllers-1))
		}
		keys, err := loadOrCreateSiteKeys(*configPath, getPath(*configPath, model.NodeID(*id)))
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), keys[len(keys)-1].Public)
		return err
	}
	return command
}

func loadOrCreateSiteKeys(configPath, path string) (sitekey.File, error) {
	clusterConfig, err := config.LoadEdited(configPath)
	if err != nil {
		return nil, newUsageError(err)
	}
	keys, err := config.LoadSiteKeys(path)
	if errors.Is(err, fs.ErrNotExist) {
		return config.CreateSiteKey(path, clusterConfig.KeyFile)
	} else if err != nil {
		return nil, newUsageError(err)
	}
	return keys, nil
}

func newKeyReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace --config FILE --id I",
		Short: "Give this site a fresh key while the cluster runs",
		Long: "Give this site a fresh key while the cluster runs. Run it on the site's host; the private key never leaves it. " +
			"After a failure, run it again: it continues with the same key. Needs the role admin.",
		Args: cobra.NoArgs,
	}
	getPath := addSiteKeyFlag(command)
	configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		configPath, pathError := command.Flags().GetString("config")
		id, idError := command.Flags().GetInt("id")
		if err := cmp.Or(pathError, idError); err != nil {
			return err
		}
		path := getPath(configPath, model.NodeID(id))
		key, err := replaceSiteKey(command.Context(), controller, id, configPath, path)
		if err != nil {
			return err
		}
		reply := map[string]sitekey.PublicKey{"public_key": key}
		return printReply(command, printsJSON, reply, fmt.Sprintf("Controller %d has the public key %s.", id, key))
	})
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("config"), command.Flags().MarkHidden("address")))
	return command
}

// findLaterFileKey returns the public key of site id in the cluster file, if that is of a later epoch than current, and else none.
func findLaterFileKey(configPath string, id int, current *config.Config) (key sitekey.PublicKey) {
	if file, err := config.LoadEdited(configPath); err == nil && file.Epoch > current.Epoch && id < len(file.Controllers) {
		key = file.Controllers[id].PublicKey
	}
	return key
}

// checkKeysBelongToSite refuses the keys of a missing or outdated file at path, for a site that has the public key inForce.
// After a restore, the file can have a later key: fileKey, or a proven successor of either.
func checkKeysBelongToSite(path string, keys sitekey.File, inForce, fileKey sitekey.PublicKey) error {
	isOwnKey := func(key sitekey.PublicKey) bool { return keys.CanActAs(key) || keys.ProvesSuccession(key, key) }
	if isOwnKey(inForce) || !fileKey.IsZero() && isOwnKey(fileKey) {
		return nil
	}
	remedy := "Install that key"
	if len(keys) > 0 {
		remedy = fmt.Sprintf("If the data directories were restored from before the key in that file, apply public_key=%s at another site. "+
			"Otherwise install the key in force", keys[len(keys)-1].Public)
	}
	return fmt.Errorf("%s lacks the private key of public_key=%s, which is in force. %s. If it is lost, "+
		"stop the site, delete the file, and apply the output of `gridpact key generate` at another site", path, inForce, remedy)
}

// replaceSiteKey stores the fresh key beside the old one until the change is in force, so no interruption loses a key.
func replaceSiteKey(ctx context.Context, controller *client.Client, id int, configPath, path string) (sitekey.PublicKey, error) {
	current, err := fetchConfiguration(ctx, controller)
	if err != nil {
		return sitekey.PublicKey{}, err
	}
	entry, fileKey := &current.Controllers[id], findLaterFileKey(configPath, id, current)
	keys, err := config.LoadSiteKeys(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		if err := checkKeysBelongToSite(path, keys, entry.PublicKey, fileKey); err != nil {
			return sitekey.PublicKey{}, err
		}
	}
	// After a restore, the site can already use its newest key instead of the stored one. A first change stores that.
	held := keys.ListPublicKeys()
	index := slices.Index(held, entry.PublicKey)
	isInUse := len(held) > 0 && (index < 0 || index < len(held)-1 && held[len(held)-1] == fileKey)
	if keys, err = loadOrCreateSiteKeys(configPath, path); err != nil {
		return sitekey.PublicKey{}, err
	}
	if len(keys) == 1 && keys[0].Public == entry.PublicKey {
		keys = append(keys, keys[0].GenerateSuccessor())
		if err := config.ReplaceSiteKeys(path, keys); err != nil {
			return sitekey.PublicKey{}, err
		}
	}
	freshKeys := keys[len(keys)-1:]
	entry.PublicKey = freshKeys[0].Public
	content, err := config.RenderClusterFile(current)
	if err != nil {
		return sitekey.PublicKey{}, err
	}
	request := client.ConfigurationRequest{ClusterFile: string(content), Source: describeSource(path)}
	if _, err := controller.ApplyConfiguration(ctx, request); err != nil {
		return sitekey.PublicKey{}, fmt.Errorf("%w; %s keeps its keys, so run the command again", err, path)
	}
	if err := config.ReplaceSiteKeys(path, freshKeys); err != nil || !isInUse {
		return entry.PublicKey, err
	}
	return replaceSiteKey(ctx, controller, id, configPath, path)
}
